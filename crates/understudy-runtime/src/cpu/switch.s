// The operands in braces are defined in switch.rs.

// Applies `operation` to each general register but rdi and rsp, with its offset in `Registers`.
.macro for_each_register operation
    \operation r8, 0
    \operation r9, 8
    \operation r10, 16
    \operation r11, 24
    \operation r12, 32
    \operation r13, 40
    \operation r14, 48
    \operation r15, 56
    \operation rsi, 72
    \operation rbp, 80
    \operation rbx, 88
    \operation rdx, 96
    \operation rax, 104
    \operation rcx, 112
.endm

.macro load_register register, offset
    mov \register, [rdi + \offset]
.endm

.macro store_register register, offset
    mov [r11 + \offset], \register
.endm

// Saves the segment bases of the guest in the context at r11, and restores the runtime's.
.macro leave_guest_segments
    rdfsbase rax
    mov [r11 + {fs_base}], rax
    rdgsbase rax
    mov [r11 + {gs_base}], rax
    mov rax, [rip + {state} + {runtime_fs_base}]
    wrfsbase rax
.endm

// Clears the flags that would change how the runtime runs, such as DF and AC. The host kernel leaves
// AC set in a signal handler.
.macro clear_guest_flags
    push {fixed_flags}
    popfq
.endm

.macro define_function name
    .globl \name
    .hidden \name
    .p2align 4
\name:
.endm

.pushsection .text.understudy_switch, "ax"

// rdi = context, rsi = resume address, dl = whether to run one instruction only
define_function understudy_enter_guest
    push rbx
    push rbp
    push r12
    push r13
    push r14
    push r15
    mov [rip + {state} + {runtime_stack}], rsp
    mov [rip + {state} + {context}], rdi
    mov [rip + {state} + {resume_address}], rsi
    mov ecx, edx
    mov eax, [rip + {state} + {components}]
    xor edx, edx
    xrstor64 [rdi + {extended_state}]
    mov rax, [rdi + {fs_base}]
    wrfsbase rax
    rdgsbase rax
    cmp rax, [rdi + {gs_base}]
    je .Lgs_base_is_loaded
    mov rax, [rdi + {gs_base}]
    wrgsbase rax
.Lgs_base_is_loaded:
    mov byte ptr [rip + {state} + {selector}], {block}
    test cl, cl
    jnz .Lenter_single_step
    push qword ptr [rdi + {rflags}]
    popfq
    for_each_register load_register
    mov rsp, [rdi + {rsp}]
    mov rdi, [rdi + {rdi}]
    jmp [rip + {state} + {resume_address}]

// iretq sets the trap flag and the instruction pointer at once.
.Lenter_single_step:
    mov eax, ss
    push rax
    push qword ptr [rdi + {rsp}]
    push qword ptr [rdi + {rflags}]
    or qword ptr [rsp], {trap_flag}
    mov eax, cs
    push rax
    push rsi
    for_each_register load_register
    mov rdi, [rdi + {rdi}]
    iretq

// rcx = return address; r11 is free. The stack of the guest, with its red zone, is not touched.
define_function understudy_call_gate
    mov r11, [rip + {state} + {context}]
    mov [r11 + {rsp}], rsp
    mov rsp, [rip + {state} + {runtime_stack}]
    pushfq
    pop qword ptr [r11 + {rflags}]
    clear_guest_flags
    for_each_register store_register
    mov [r11 + {rdi}], rdi
    mov [r11 + {rip}], rcx
    mov byte ptr [rip + {state} + {selector}], {allow}
    leave_guest_segments
    mov eax, [rip + {state} + {components}]
    xor edx, edx
    xsaveopt64 [r11 + {extended_state}]
    vzeroupper
    ldmxcsr [rip + .Ldefault_mxcsr]
.Lreturn_to_runtime:
    mov rsp, [rip + {state} + {runtime_stack}]
    pop r15
    pop r14
    pop r13
    pop r12
    pop rbp
    pop rbx
    ret

// The signal handlers: edi = signal, rsi = siginfo_t, rdx = ucontext_t

define_function understudy_handle_tick
    mov eax, [rsi + 20] // si_overrun
    inc rax
    add [rip + {state} + {tick_count}], rax
    test qword ptr [rdx + {frame_rflags}], {trap_flag}
    jnz .Lignore_tick
    movabs rax, {guest_end}
    cmp [rdx + {frame_rip}], rax
    jb .Lleave_guest
    movabs rax, -{code_cache_start}
    add rax, [rdx + {frame_rip}]
    cmp rax, {code_cache_bytes}
    jb .Lleave_guest
.Lignore_tick:
    ret

define_function understudy_handle_fault
    cmp byte ptr [rip + {state} + {selector}], {block}
    jne {report_runtime_fault}
.Lleave_guest:
    mov byte ptr [rip + {state} + {selector}], {allow}
    mov r11, [rip + {state} + {context}]
    leave_guest_segments
    and rsp, -16
    clear_guest_flags
    call {save_signal_context}
    jmp .Lreturn_to_runtime

// The only code whose syscall passes while the selector blocks.
define_function understudy_return_from_signal
    mov eax, 15 // rt_sigreturn
    syscall
    ud2
define_function understudy_return_from_signal_end
    ud2

.p2align 2
.Ldefault_mxcsr:
    .long 0x1f80
.popsection
