// Preloaded, it makes each sync of a file's data take SYNC_MS, after the first QUICK_SYNCS.

#include <stdlib.h>
#include <unistd.h>

static int syncs;

int fdatasync(int fd) {
    if (syncs++ >= atoi(getenv("QUICK_SYNCS"))) usleep(1000 * atoi(getenv("SYNC_MS")));
    return 0;
}
