/* Preloaded, it stands in for a kernel that refuses segmentation offload with ERROR. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <netinet/udp.h>
#include <sys/socket.h>

ssize_t sendmsg(int socket, const struct msghdr *message, int flags) {
    struct msghdr *options = (struct msghdr *)message;
    for (struct cmsghdr *option = CMSG_FIRSTHDR(options); option; option = CMSG_NXTHDR(options, option)) {
        if (option->cmsg_level == SOL_UDP && option->cmsg_type == UDP_SEGMENT) {
            errno = ERROR;
            return -1;
        }
    }
    typeof(sendmsg) *real = dlsym(RTLD_NEXT, "sendmsg");
    return real(socket, message, flags);
}
