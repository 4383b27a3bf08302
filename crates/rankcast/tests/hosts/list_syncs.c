// Appends the path of each file whose data is synced to the file that SYNCS names.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int fd) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    FILE *list = readlink(link, path, sizeof path - 1) > 0 ? fopen(getenv("SYNCS"), "a") : NULL;
    if (list) {
        fprintf(list, "%s\n", path);
        fclose(list);
    }
    return syscall(SYS_fdatasync, fd);
}
