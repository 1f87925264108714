# shellcheck shell=bash
# The paths and functions that the scripts of this directory share. The libraries are Debian's.

client_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
readonly client_directory
readonly output_directory=$client_directory/target
readonly client_jar=$output_directory/escrowdb-client.jar

join_jars() { printf '/usr/share/java/%s.jar:' "$@"; }

library_path=$(join_jars grpc-{api,context,core,netty,protobuf,protobuf-lite} netty-{buffer,codec,codec-http,codec-http2,codec-socks} \
  netty-{common,handler,handler-proxy,resolver,transport} protobuf protobuf-util proto-google-common-protos perfmark-api guava gson lz4-java \
  jsr305 error_prone_annotations)
readonly class_path=$library_path$client_jar

# compile_sources SOURCE_DIRECTORY OUTPUT_DIRECTORY CLASS_PATH treats every warning as an error, except those about Debian's manifests.
compile_sources() {
  find "$1" -name '*.java' -print0 | xargs -0 javac --release 17 -encoding UTF-8 -proc:none -g -Xlint:all,-path -Werror -d "$2" -cp "$3"
}
