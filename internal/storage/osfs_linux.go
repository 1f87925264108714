package storage

import "syscall"

// directFlags makes a commit one system call that bypasses the page cache (journal/write-ahead-log.md).
const directFlags = syscall.O_DIRECT | syscall.O_DSYNC
