// Level-triggered, edge-triggered and one-shot epoll, with an eventfd that another thread writes.
#include "check.h"
#include <sys/epoll.h>
#include <sys/eventfd.h>

static int counter;

static void *increment_counter(void *) {
    end_step();
    CHECK(eventfd_write(counter, 1) == 0);
    return NULL;
}

int main(void) {
    const uint32_t modes[] = {0, EPOLLET, EPOLLONESHOT};
    for (size_t index = 0; index < COUNT_ELEMENTS(modes); index++) {
        int epoll = epoll_create1(EPOLL_CLOEXEC);
        counter = eventfd(0, EFD_NONBLOCK);
        struct epoll_event event = {EPOLLIN | modes[index], {.ptr = &counter}};
        CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, counter, &event) == 0);
        pthread_t writer = start_thread(increment_counter, NULL);
        CHECK(epoll_wait(epoll, &event, 1, -1) == 1 && event.data.ptr == &counter);
        join_thread(writer);
        PRINT_PORTABLE(epoll_wait(epoll, &event, 1, 2));
        increment_counter(NULL);
        PRINT_PORTABLE(epoll_wait(epoll, &event, 1, 2));
        eventfd_t value;
        CHECK(eventfd_read(counter, &value) == 0 && value == 2);
        PRINT_PORTABLE(epoll_wait(epoll, &event, 1, 2));
    }
}
