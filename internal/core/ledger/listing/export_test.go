package listing

const BlockSize = blockSize
