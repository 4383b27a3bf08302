// Preloaded, it makes each sync of a file's data take a third of a second.

#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int fd) {
    usleep(333000);
    return syscall(SYS_fdatasync, fd);
}
