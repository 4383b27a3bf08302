// Preloaded, it makes each full sync take two seconds while the file `stall` exists.

#include <unistd.h>

int fsync(int fd) {
    if (access("stall", F_OK) == 0) sleep(2);
    return 0;
}
