// Preloaded, it pauses the process just before it writes bytes that begin with "pause".

#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t write(int fd, const void *bytes, size_t len) {
    if (len >= 5 && memcmp(bytes, "pause", 5) == 0) raise(SIGSTOP);
    return syscall(SYS_write, fd, bytes, len);
}
