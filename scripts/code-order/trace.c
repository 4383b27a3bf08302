// Preloaded into rankcast on x86-64, this notes which functions a node runs. It puts a breakpoint at each
// offset that $TRACE/functions lists, and writes those that are hit to $TRACE/ran/NODE.
// If $TRACE_ROUND_US is set, it puts them back that often, so a function is written once for each round that runs it.
#define _GNU_SOURCE
#include <fcntl.h>
#include <link.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096, INT3 = 0xcc };

static uint8_t *base, replaced[64 << 20];
static uint32_t offsets[1 << 20], count;
static int ran;

static int note_base(struct dl_phdr_info *program, size_t size, void *data) {
    base = (uint8_t *)program->dlpi_addr;
    return 1;
}

static void hit(int signal, siginfo_t *info, void *context) {
    greg_t *next = &((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP];
    uint32_t offset = (uint8_t *)--*next - base;
    base[offset] = replaced[offset];
    if (write(ran, &offset, sizeof offset) < 0) abort();
}

static void *rearm(void *round_us) {
    for (;;) {
        usleep(atoi(round_us));
        for (uint32_t at = 0; at < count; at++)
            if (base[offsets[at]] != INT3) base[offsets[at]] = INT3;
    }
}

__attribute__((constructor)) static void start(int argc, char **argv) {
    // Both `rankcast node FOLDER` and `rankcast lab node NAME` end so.
    if (argc < 3 || strcmp(argv[argc - 2], "node")) return;
    char path[PAGE];
    snprintf(path, sizeof path, "%s/ran/%s", getenv("TRACE"), basename(argv[argc - 1]));
    ran = open(path, O_WRONLY | O_CREAT | O_APPEND, 0644);
    snprintf(path, sizeof path, "%s/functions", getenv("TRACE"));
    FILE *functions = fopen(path, "r");
    dl_iterate_phdr(note_base, NULL);
    sigaction(SIGTRAP, &(struct sigaction){.sa_sigaction = hit, .sa_flags = SA_SIGINFO}, NULL);
    for (uint32_t offset; fscanf(functions, "%x", &offset) == 1;) {
        mprotect(base + offset / PAGE * PAGE, PAGE, PROT_READ | PROT_WRITE | PROT_EXEC);
        replaced[offset] = base[offset];
        base[offset] = INT3;
        offsets[count++] = offset;
    }
    fclose(functions);
    char *round_us = getenv("TRACE_ROUND_US");
    if (round_us) pthread_create(&(pthread_t){0}, NULL, rearm, round_us);
}
