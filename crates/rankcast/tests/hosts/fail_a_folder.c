// Preloaded, it fails each sync of the folder with this INODE, and holds up each sync of a file system for good.

#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

int fsync(int fd) {
    struct stat file;
    if (fstat(fd, &file) || file.st_ino != strtoull(getenv("INODE"), NULL, 10)) return 0;
    errno = EIO;
    return -1;
}

int syncfs(int fd) {
    for (;;) pause();
}
