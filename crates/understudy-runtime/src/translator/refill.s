// Position-independent code that counters.rs copies to the code cache. The operands in braces are defined there.
//
// r11 = the address of the counters, rcx = the continuation if the thread must stop. It stores the continuation,
// and preserves the flags and all registers but rcx. The exhausted counter is 0, or -1 after an early count.

.pushsection .rodata.understudy_refill, "a"
.globl understudy_refill_start, understudy_refill_end
.hidden understudy_refill_start, understudy_refill_end

understudy_refill_start:
    mov [r11 + {saved_rsp}], rsp
    lea rsp, [r11 + {stack_end}]
    pushfq
    push rax
    push rdx
    push rsi
    push rdi
    mov esi, [r11 + {exit_index}]
    imul rsi, rsi, {exit_bytes}
    add rsi, [r11 + {exit_table}]
    movzx edi, byte ptr [rsi + {exit_counter}]
    lea rdi, [r11 + 8 * rdi]
    cmp qword ptr [r11 + {watched_count}], 0
    je .Ldivide_counts

    // With a stop address, all counters stay exhausted, so that each counted instruction is compared.
    mov rax, [rsi + {exit_target}]
    cmp rax, [r11 + {stop_address}]
    je .Lstore_continuation
    dec qword ptr [r11 + {watched_count}]
    inc qword ptr [rdi]
    jmp .Lresume

    // Each counter gets an equal part of the sum of the others, and the exhausted one also the remainder.
.Ldivide_counts:
    xor eax, eax
    .set .Lindex, 0
    .rept {counter_count}
    add rax, [r11 + 8 * .Lindex]
    .set .Lindex, .Lindex + 1
    .endr
    mov rdx, [rdi]
    sub rax, rdx
    je .Lstore_continuation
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

.Lresume:
    mov ecx, [rsi + {exit_offset}]
    lea rcx, [r11 + rcx + {code_cache_start}]
.Lstore_continuation:
    mov [r11 + {continuation}], rcx
    pop rdi
    pop rsi
    pop rdx
    pop rax
    popfq
    mov rsp, [r11 + {saved_rsp}]
understudy_refill_end:
.popsection
