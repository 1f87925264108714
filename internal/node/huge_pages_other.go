//go:build !linux

package node

func requestHugePages(int) {}
