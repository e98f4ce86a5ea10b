// Position-independent routines that counters.rs copies to the code cache. The operands in braces are defined there.
//
// r11 = the address of the counters, rcx = the continuation if the thread must stop. Each stores the continuation,
// and preserves the flags and all registers but rcx.

// Saves the state, and loads the address of the exit into rsi, and that of its counter into rdi.
.macro begin_routine name
    .globl understudy_\name\()_start, understudy_\name\()_end
    .hidden understudy_\name\()_start, understudy_\name\()_end
understudy_\name\()_start:
    mov [r11 + {saved_rsp}], rsp
    lea rsp, [r11 + {stack_end}]
    push rax
    lahf
    seto al
    push rax
    push rdx
    push rsi
    push rdi
    mov esi, [r11 + {exit_index}]
    imul rsi, rsi, {exit_bytes}
    add rsi, [r11 + {exit_table}]
    movzx edi, byte ptr [rsi + {exit_counter}]
    lea rdi, [r11 + 8 * rdi]
.endm

// Loads the sum of the counters into rax.
.macro sum_counters
    xor eax, eax
    .set .Lindex, 0
    .rept {counter_count}
    add rax, [r11 + 8 * .Lindex]
    .set .Lindex, .Lindex + 1
    .endr
.endm

// Gives each counter an equal part of rax, and the one at rdi also the remainder and rdx.
.macro divide_counts
    mov ecx, eax
    and ecx, {counter_count} - 1
    add rdx, rcx
    shr rax, {counter_shift}
    .set .Lindex, 0
    .rept {counter_count}
    mov [r11 + 8 * .Lindex], rax
    .set .Lindex, .Lindex + 1
    .endr
    add [rdi], rdx
.endm

// Continues at the offset of the exit, unless it is entered at its last label.
.macro end_routine name
.Lresume_after_\name:
    mov ecx, [rsi + {exit_offset}]
    lea rcx, [r11 + rcx + {code_cache_start}]
.Lstop_after_\name:
    mov [r11 + {continuation}], rcx
    pop rdi
    pop rsi
    pop rdx
    pop rax
    add al, 0x7f // Restores the overflow flag.
    sahf
    pop rax
    mov rsp, [r11 + {saved_rsp}]
understudy_\name\()_end:
.endm

.pushsection .rodata.understudy_refill, "a"

// The exhausted counter is 0, or -1 after an early count.
begin_routine refill
    cmp qword ptr [r11 + {watched_count}], 0
    je .Ldivide_counts

    // With a stop address, all counters stay exhausted, so that each counted instruction is compared.
    mov rax, [rsi + {exit_target}]
    cmp rax, [r11 + {stop_address}]
    je .Lstop_after_refill
    dec qword ptr [r11 + {watched_count}]
    inc qword ptr [rdi]
    jmp .Lresume_after_refill

.Ldivide_counts:
    sum_counters
    mov rdx, [rdi]
    sub rax, rdx
    je .Lstop_after_refill
    divide_counts
end_routine refill

// Subtracts the cost of a whole repetition, if the counters cover it.
begin_routine charge
    mov rdx, [r11 + {saved_rcx}]
    shr rdx, {interval_shift}
    imul rdx, [r11 + {interval_cost}]
    sub [rdi], rdx
    jae .Lresume_after_charge
    add [rdi], rdx
    sum_counters
    sub rax, rdx
    jb .Lstop_after_charge
    xor edx, edx
    divide_counts
end_routine charge

.popsection
