// Preloaded, it fails the first sync of a process's output once that holds something, as Linux does after a failed write-back.

#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

static int failed;

static int fail_once(long call, int fd, int is_written) {
    if (failed || !is_written) return syscall(call, fd);
    failed = 1;
    errno = EIO;
    return -1;
}

int fdatasync(int fd) { return fail_once(SYS_fdatasync, fd, lseek(1, 0, SEEK_CUR) > 0); }
