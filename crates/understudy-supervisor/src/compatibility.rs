//! The properties of a host that must be equal for two replicas to stay in step.

use std::arch::asm;
use std::arch::x86_64::{
    __cpuid_count, _mm_cvtss_f32, _mm_rcp_ss, _mm_rsqrt_ss, _mm_set_ss, _xgetbv, CpuidResult,
};
use std::hint::black_box;

const ARCH_SET_CPUID: libc::c_long = 0x1012;
/// HTT in leaf 1, which a VM sets if it has more than one CPU.
const LEAF_1_EDX_TOPOLOGY: u32 = 1 << 28;
/// CmpLegacy and TopologyExtensions in leaf 8000_0001h.
const EXTENDED_LEAF_1_ECX_TOPOLOGY: u32 = (1 << 1) | (1 << 22);

/// Returns a string that is equal on two hosts only if their replicas may be paired.
///
/// It covers the sources of the runtime, which determine its snapshot format and behaviour, the
/// CPU features, and the results of the instructions that differ between CPU designs.
pub fn get_compatibility_class() -> String {
    let features = list_cpu_features(__cpuid_count, has_cpuid_faulting());
    let mut hasher = blake3::Hasher::new();
    for word in features.into_iter().chain(sample_approximate_instructions()) {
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

fn list_cpu_features(
    read_cpuid: impl Fn(u32, u32) -> CpuidResult,
    has_cpuid_faulting: bool,
) -> Vec<u64> {
    let [mut basic, structured, mut extended] = [1, 7, 0x8000_0001].map(|leaf| read_cpuid(leaf, 0));
    if has_cpuid_faulting {
        // The program reads the topology of the virtual CPU, and no instruction depends on these.
        basic.edx &= !LEAF_1_EDX_TOPOLOGY;
        extended.ecx &= !EXTENDED_LEAF_1_ECX_TOPOLOGY;
    }
    let has_xsave = is_x86_feature_detected!("xsave");
    // SAFETY: `xgetbv` runs only if the operating system has enabled XSAVE.
    let enabled_state = if has_xsave { unsafe { _xgetbv(0) } } else { 0 };
    let mut words = vec![
        enabled_state as u32,
        basic.ecx,
        basic.edx,
        structured.ebx,
        read_cpuid(0xd, 0).ebx,
        extended.ecx,
    ];
    if !has_cpuid_faulting {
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the features change if the bits `edx_mask` of leaf 1 are inverted.
    fn is_part_of_class(edx_mask: u32, has_cpuid_faulting: bool) -> bool {
        let read_other_cpuid = |leaf, subleaf| {
            let result = __cpuid_count(leaf, subleaf);
            if leaf == 1 { CpuidResult { edx: result.edx ^ edx_mask, ..result } } else { result }
        };
        list_cpu_features(read_other_cpuid, has_cpuid_faulting)
            != list_cpu_features(__cpuid_count, has_cpuid_faulting)
    }

    #[test]
    fn ignores_the_cpu_count_only_if_the_program_cannot_read_it() {
        let (htt_mask, sse2_mask) = (1 << 28, 1 << 26);
        assert!(!is_part_of_class(htt_mask, true));
        assert!(is_part_of_class(htt_mask, false));
        assert!(is_part_of_class(sse2_mask, true));
    }
}
