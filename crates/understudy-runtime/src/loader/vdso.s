// The image of the guest's vDSO: a shared object without relocations. The operands in braces are
// defined in vdso.rs.

.pushsection .rodata.understudy_vdso, "a"
.p2align 4
.irp name, start, symbol_table_entry, checked_symbols, end
.globl understudy_vdso_\name
.hidden understudy_vdso_\name
.endr
understudy_vdso_start:
.Lvdso:
.set .Lclock_time, .Lvdso + {page_bytes}
.set .Lclock_limit, .Lclock_time + 8
.set .Lclock_read_cost, .Lclock_time + 16
.set .Lclock_wall_offset, .Lclock_time + 24
.set .Lclock_countdown, .Lclock_time + 32
.set .Lsite_count, .Lclock_time + 40
.set .Lsites, .Lclock_time + 48

    .byte 0x7f, 0x45, 0x4c, 0x46, 2, 1, 1, 0 // ELF, 64-bit, little-endian, version 1
    .quad 0
    .short 3, 62 // ET_DYN, EM_X86_64
    .long 1
    .quad 0, .Lprogram_headers - .Lvdso, 0
    .long 0
    .short 64, 56, 2, 64, 0, 0

.Lprogram_headers:
    .long 1, 5 // PT_LOAD, readable and executable
    .quad 0, 0, 0, {page_bytes}, {page_bytes}, {page_bytes}
    .long 2, 4 // PT_DYNAMIC, readable
    .quad .Ldynamic - .Lvdso, .Ldynamic - .Lvdso, .Ldynamic - .Lvdso
    .quad .Lsymbols - .Ldynamic, .Lsymbols - .Ldynamic, 8

.Ldynamic:
    .quad 4, .Lhash - .Lvdso // DT_HASH
    .quad 5, .Lstrings - .Lvdso // DT_STRTAB
    .quad 6 // DT_SYMTAB
understudy_vdso_symbol_table_entry:
    .quad .Lsymbols - .Lvdso
    .quad 10, .Lstrings_end - .Lstrings // DT_STRSZ
    .quad 11, 24 // DT_SYMENT
    .quad 14, .Lsoname - .Lstrings // DT_SONAME
    .quad 0x6ffffff0, .Lsymbol_versions - .Lvdso // DT_VERSYM
    .quad 0x6ffffffc, .Lversions - .Lvdso // DT_VERDEF
    .quad 0x6ffffffd, 2 // DT_VERDEFNUM
    .quad 0, 0

.Lsymbols:
    .zero 24
.irp name, clock_gettime, gettimeofday, time, clock_getres, getcpu
    .long .Lname_\name - .Lstrings
    .byte 0x12, 0 // STB_GLOBAL, STT_FUNC
    .short 1
    .quad .Lcode_\name - .Lvdso, 0
.endr

// One bucket, whose chain holds all five symbols.
.Lhash:
    .long 1, 6, 1, 0, 2, 3, 4, 5, 0

// The base version, then the version of all symbols. Each has the ELF hash of its name.
.Lversions:
    .short 1, 1, 1, 1
    .long 0x0deebfa1, 20, 28, .Lsoname - .Lstrings, 0
    .short 1, 0, 2, 1
    .long 0x03ae75f6, 20, 0, .Lversion_name - .Lstrings, 0
.Lsymbol_versions:
    .short 0, 2, 2, 2, 2, 2

.Lstrings:
    .byte 0
.Lsoname:
    .asciz "linux-vdso.so.1"
.Lversion_name:
    .asciz "LINUX_2.6"
.irp name, clock_gettime, gettimeofday, time, clock_getres, getcpu
.Lname_\name:
    .asciz "__vdso_\name"
.endr
.Lstrings_end:

.macro call_runtime number
    mov eax, \number
    jmp .Lcall_runtime
.endm

// Advances the clock and loads it into rax, or jumps to `exhausted` once it reaches the limit. One
// instruction does the update, so that a preemption cannot undo the reads of other threads.
.macro advance_clock exhausted
    mov rcx, [rip + .Lclock_read_cost]
    dec qword ptr [rip + .Lclock_countdown]
    jg 2f
    mov qword ptr [rip + .Lclock_countdown], {long_read_period}
    add rcx, {long_read_nanoseconds}
2:
    mov rax, rcx
    xadd [rip + .Lclock_time], rax
    add rax, rcx
    cmp rax, [rip + .Lclock_limit]
    ja \exhausted
.endm

// Splits the nanoseconds in rax into seconds in rdx and nanoseconds in rcx.
.macro split_seconds
    mov rcx, rax
    shr rax, 9
    movabs rdx, 0x44b82fa09b5a53
    mul rdx
    shr rdx, 11
    imul rax, rdx, 1000000000
    sub rcx, rax
.endm

.p2align 4
.Lcode_clock_gettime:
    cmp edi, 7
    ja .Lslow_clock_gettime
    mov eax, {vdso_clocks}
    bt eax, edi
    jnc .Lslow_clock_gettime
    advance_clock .Lslow_clock_gettime
    mov ecx, {wall_clocks}
    bt ecx, edi
    jnc .Lstore_timespec
    add rax, [rip + .Lclock_wall_offset]
.Lstore_timespec:
    split_seconds
    mov [rsi], rdx
    mov [rsi + 8], rcx
    xor eax, eax
    ret
.Lslow_clock_gettime:
    call_runtime 228

.p2align 4
.Lcode_gettimeofday:
    test rdi, rdi
    jz .Lslow_gettimeofday
    advance_clock .Lslow_gettimeofday
    add rax, [rip + .Lclock_wall_offset]
    split_seconds
    imul rcx, rcx, 0x10624dd3 // divides by 1,000
    shr rcx, 38
    mov [rdi], rdx
    mov [rdi + 8], rcx
    xor eax, eax
    test rsi, rsi
    jz .Lreturn
    mov [rsi], rax
    ret
.Lslow_gettimeofday:
    call_runtime 96

.p2align 4
.Lcode_time:
    advance_clock .Lslow_time
    add rax, [rip + .Lclock_wall_offset]
    split_seconds
    mov rax, rdx
    test rdi, rdi
    jz .Lreturn
    mov [rdi], rax
    ret
.Lslow_time:
    call_runtime 201

.Lcode_clock_getres:
    call_runtime 229

.Lcode_getcpu:
    call_runtime 309

.Lcall_runtime:
    lea rcx, [rip + .Lreturn]
    movabs r11, {call_gate}
    jmp r11
.Lreturn:
    ret

// The image of the first two machine versions ends here. Later ones use the following symbol table.
.p2align 3, 0
understudy_vdso_checked_symbols:
    .zero 24
.irp name, clock_gettime, gettimeofday, time, clock_getres, getcpu
    .long .Lname_\name - .Lstrings
    .byte 0x12, 0
    .short 1
    .quad .Lchecked_\name - .Lvdso, 0
.endr
.set .Lchecked_clock_getres, .Lcode_clock_getres
.set .Lchecked_getcpu, .Lcode_getcpu

// A read enters the runtime if call sites are published, and none has its stack pointer and checksum.
.irp name, clock_gettime, gettimeofday, time
.p2align 4
.Lchecked_\name:
    mov r8, [rip + .Lsite_count]
    test r8, r8
    jz .Lcode_\name
    lea rdx, [rip + .Lsites]
3:
    cmp rsp, [rdx]
    jne 4f
    mov rax, [rdx + 8]
.set .Lslot_offset, 16
.rept {slot_count}
    mov rcx, [rdx + .Lslot_offset]
    sub rax, [rcx]
.set .Lslot_offset, .Lslot_offset + 8
.endr
    jz .Lcode_\name
4:
    add rdx, {site_bytes}
    dec r8
    jnz 3b
    jmp .Lslow_\name
.endr
understudy_vdso_end:
.popsection
