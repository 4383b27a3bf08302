// Preloaded, it makes each sync of a file's data take a third of a second, after the first QUICK_SYNCS.

#include <stdlib.h>
#include <unistd.h>

static int syncs;

int fdatasync(int fd) {
    if (syncs++ >= atoi(getenv("QUICK_SYNCS"))) usleep(333000);
    return 0;
}
