//! The properties of a host that must be equal for two replicas to stay in step.

use std::arch::asm;
use std::arch::x86_64::{
    __cpuid_count, _mm_cvtss_f32, _mm_rcp_ss, _mm_rsqrt_ss, _mm_set_ss, _xgetbv,
};
use std::hint::black_box;

const ARCH_SET_CPUID: libc::c_long = 0x1012;

/// Returns a string that is equal on two hosts only if their replicas may be paired.
///
/// It covers the sources of the runtime, which determine its snapshot format and behaviour, the
/// CPU features, and the results of the instructions that differ between CPU designs.
pub fn get_compatibility_class() -> String {
    let mut hasher = blake3::Hasher::new();
    for word in list_cpu_features().into_iter().chain(sample_approximate_instructions()) {
        hasher.update(&word.to_le_bytes());
    }
    format!("runtime-{}-cpu-{}", env!("RUNTIME_SOURCE_HASH"), &hasher.finalize().to_hex()[..16])
}

/// Returns whether this host can trap `cpuid`.
pub fn has_cpuid_faulting() -> bool {
    // SAFETY: the call takes no pointer, and 1 selects the default state, in which `cpuid` works.
    // Linux refuses it with ENODEV if the CPU cannot trap the instruction.
    unsafe { libc::syscall(libc::SYS_arch_prctl, ARCH_SET_CPUID, 1) == 0 }
}

fn list_cpu_features() -> Vec<u64> {
    let (basic, structured) = (__cpuid_count(1, 0), __cpuid_count(7, 0));
    let has_xsave = is_x86_feature_detected!("xsave");
    // SAFETY: `xgetbv` runs only if the operating system has enabled XSAVE.
    let enabled_state = if has_xsave { unsafe { _xgetbv(0) } } else { 0 };
    let mut words = vec![
        enabled_state as u32,
        basic.ecx,
        basic.edx,
        structured.ebx,
        __cpuid_count(0xd, 0).ebx,
        __cpuid_count(0x8000_0001, 0).ecx,
    ];
    if !has_cpuid_faulting() {
        // The program then reads the real model and all features.
        words.extend([basic.eax, structured.ecx, structured.edx]);
    }
    words.into_iter().map(u64::from).collect()
}

/// Returns results of `rsqrtss`, `rcpss` and `fsin`, whose low bits are implementation-defined.
fn sample_approximate_instructions() -> impl Iterator<Item = u64> {
    (1..=1024_u16).flat_map(|index| {
        let input = black_box(f32::from(index) * 0.731);
        let mut sine = [0_u64; 2];
        // SAFETY: SSE and x87 are part of x86-64. The block reads 4 bytes of `input`, writes 10
        // bytes of `sine`, and leaves the x87 stack empty.
        let approximations = unsafe {
            asm!(
                "fld dword ptr [{input}]",
                "fsin",
                "fstp tbyte ptr [{sine}]",
                input = in(reg) &input,
                sine = in(reg) &mut sine,
                out("st(0)") _, out("st(1)") _, out("st(2)") _, out("st(3)") _,
                out("st(4)") _, out("st(5)") _, out("st(6)") _, out("st(7)") _,
            );
            let vector = _mm_set_ss(input);
            [_mm_cvtss_f32(_mm_rsqrt_ss(vector)), _mm_cvtss_f32(_mm_rcp_ss(vector))]
        };
        approximations.map(|value| u64::from(value.to_bits())).into_iter().chain(sine)
    })
}
