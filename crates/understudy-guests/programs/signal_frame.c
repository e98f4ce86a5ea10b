// A handler starts with clean flags, reads and changes the interrupted registers, and its return
// restores the vector state and takes the signal mask from the frame.
#include "check.h"
#include <immintrin.h>
#include <ucontext.h>

#define DIRECTION_FLAG 0x400
#define DEFAULT_MXCSR 0x1f80

static void change_context(int, siginfo_t *information, void *argument) {
    ucontext_t *context = argument;
    CHECK((__builtin_ia32_readeflags_u64() & DIRECTION_FLAG) == 0 && _mm_getcsr() == DEFAULT_MXCSR);
    PRINT_PORTABLE(information->si_code);
    PRINT_PORTABLE(context->uc_mcontext.gregs[REG_RBX]);
    PRINT_PORTABLE(context->uc_mcontext.gregs[REG_EFL] & DIRECTION_FLAG);
    PRINT_PORTABLE(context->uc_mcontext.fpregs->mxcsr);
    PRINT_PORTABLE(context->uc_mcontext.fpregs->_xmm[5].element[0]);
    context->uc_mcontext.gregs[REG_RBX] = 8;
    context->uc_mcontext.fpregs->_xmm[5].element[0] = 99;
    sigaddset(&context->uc_sigmask, SIGUSR2);
    __asm__ volatile("vzeroall");
    end_step();
}

int main(void) {
    install_handler(SIGUSR1, change_context, 0);
    uint32_t lanes[8] = {1, 2, 3, 4, 5, 6, 7, 8};
    long number = SYS_tkill, value = 7, thread_id = gettid();
    _MM_SET_ROUNDING_MODE(_MM_ROUND_UP);
    __asm__ volatile("vmovdqu %2, %%ymm5; std; syscall; cld; vmovdqu %%ymm5, %2"
                     : "+a"(number), "+b"(value), "+m"(lanes)
                     : "D"(thread_id), "S"(SIGUSR1)
                     : "rcx", "r11", "xmm5", "memory");
    PRINT_PORTABLE(value);
    PRINT_PORTABLE(_MM_GET_ROUNDING_MODE());
    for (int index = 0; index < 8; index++) PRINT_PORTABLE(lanes[index]);
    sigset_t mask;
    CHECK(sigprocmask(SIG_BLOCK, NULL, &mask) == 0 && sigismember(&mask, SIGUSR2));
}
