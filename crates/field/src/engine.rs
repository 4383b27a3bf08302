//! The choice of instruction set, and the entry to each kernel.

use std::sync::OnceLock;

use crate::kernels::{element, eliminate, planes, product, syndromes};
use crate::lanes::naive::Naive;
#[cfg(target_arch = "aarch64")]
use crate::lanes::neon::Neon;
#[cfg(target_arch = "x86_64")]
use crate::lanes::{avx2::Avx2, avx512::Avx512};
use crate::{BLOCK, Block, Matrix, Pivots, Rows};

/// The kernels for one instruction set that this processor has. All engines give the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Engine(Kind);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    #[cfg(target_arch = "x86_64")]
    Avx512(Avx512),
    #[cfg(target_arch = "x86_64")]
    Avx2Gfni(Avx2<true>),
    #[cfg(target_arch = "x86_64")]
    Avx2(Avx2<false>),
    #[cfg(target_arch = "aarch64")]
    Neon(Neon),
    Naive,
}

/// Makes each kernel a method of `Engine`, with one copy compiled for each instruction set.
macro_rules! kernels {
    ($($(#[$doc:meta])* $vis:vis fn $name:ident($($arg:ident: $type:ty),*) $(-> $out:ty)? = $kernel:path;)*) => {$(
        $(#[$doc])*
        $vis fn $name(self, $($arg: $type),*) $(-> $out)? {
            #[cfg(target_arch = "x86_64")]
            #[target_feature(enable = "avx512bw,avx512vl,avx512vbmi,gfni")]
            fn avx512(lanes: Avx512, $($arg: $type),*) $(-> $out)? {
                $kernel(lanes, $($arg),*)
            }
            #[cfg(target_arch = "x86_64")]
            #[target_feature(enable = "avx2,gfni")]
            fn avx2_gfni(lanes: Avx2<true>, $($arg: $type),*) $(-> $out)? {
                $kernel(lanes, $($arg),*)
            }
            #[cfg(target_arch = "x86_64")]
            #[target_feature(enable = "avx2")]
            fn avx2(lanes: Avx2<false>, $($arg: $type),*) $(-> $out)? {
                $kernel(lanes, $($arg),*)
            }
            // Kept apart, so that the other engines do not pay for its stack frame.
            #[inline(never)]
            fn naive($($arg: $type),*) $(-> $out)? {
                $kernel(Naive, $($arg),*)
            }
            match self.0 {
                #[cfg(target_arch = "x86_64")]
                // SAFETY: `lanes` exists only if these features were detected.
                Kind::Avx512(lanes) => unsafe { avx512(lanes, $($arg),*) },
                #[cfg(target_arch = "x86_64")]
                // SAFETY: `lanes` exists only if these features were detected.
                Kind::Avx2Gfni(lanes) => unsafe { avx2_gfni(lanes, $($arg),*) },
                #[cfg(target_arch = "x86_64")]
                // SAFETY: `lanes` exists only if this feature was detected.
                Kind::Avx2(lanes) => unsafe { avx2(lanes, $($arg),*) },
                #[cfg(target_arch = "aarch64")]
                Kind::Neon(lanes) => $kernel(lanes, $($arg),*),
                Kind::Naive => naive($($arg),*),
            }
        }
    )*};
}

static BEST: OnceLock<Engine> = OnceLock::new();

impl Engine {
    /// The fastest engine on this processor, picked once, unless another was [forced](Self::force).
    pub fn best() -> Self {
        *BEST.get_or_init(|| Engine::available().next().unwrap_or(Engine(Kind::Naive)))
    }

    /// Makes this the process's engine, to measure what a lesser processor would cost. It is too late once
    /// [`Engine::best`] has been called.
    pub fn force(self) {
        BEST.get_or_init(|| self);
    }

    /// Every engine that this processor can run, fastest first.
    pub fn available() -> impl Iterator<Item = Self> {
        let kinds = [
            #[cfg(target_arch = "x86_64")]
            Avx512::detect().map(Kind::Avx512),
            #[cfg(target_arch = "x86_64")]
            Avx2::detect().map(Kind::Avx2Gfni),
            #[cfg(target_arch = "x86_64")]
            Avx2::detect().map(Kind::Avx2),
            #[cfg(target_arch = "aarch64")]
            Neon::detect().map(Kind::Neon),
            Some(Kind::Naive),
        ];
        kinds.into_iter().flatten().map(Self)
    }

    /// The engine with this [`name`](Self::name), if this processor can run it.
    pub fn named(name: &str) -> Option<Self> {
        Self::available().find(|engine| engine.name() == name)
    }

    /// `avx512-gfni`, `avx2-gfni`, `avx2`, `neon` or `naive`.
    pub fn name(self) -> &'static str {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Kind::Avx512(_) => "avx512-gfni",
            #[cfg(target_arch = "x86_64")]
            Kind::Avx2Gfni(_) => "avx2-gfni",
            #[cfg(target_arch = "x86_64")]
            Kind::Avx2(_) => "avx2",
            #[cfg(target_arch = "aarch64")]
            Kind::Neon(_) => "neon",
            Kind::Naive => "naive",
        }
    }

    /// Sets output i to Σ_j matrix\[i\]\[j\] · inputs\[j\]. Rows need no alignment.
    ///
    /// # Panics
    /// If the matrix is too small, or an input is shorter than the outputs.
    #[inline]
    pub fn product(self, matrix: Matrix, inputs: &[&[u8]], out: Rows) {
        self.set_or_add_product(matrix, inputs, out, product::Addend::Zero);
    }

    /// As [`product`](Self::product), but adds to the outputs.
    #[inline]
    pub fn add_product(self, matrix: Matrix, inputs: &[&[u8]], out: Rows) {
        self.set_or_add_product(matrix, inputs, out, product::Addend::Outputs);
    }

    /// As [`product`](Self::product), but adds `addends[i]` to output i.
    #[inline]
    pub fn product_plus(self, matrix: Matrix, inputs: &[&[u8]], addends: &[&[u8]], out: Rows) {
        self.set_or_add_product(matrix, inputs, out, product::Addend::Rows(addends));
    }

    /// a · θ^power(b) in F.
    #[inline]
    pub fn times(self, a: &Block, b: &Block, power: isize) -> Block {
        let mut product = Block::ZERO;
        self.add_times(&mut product, a, b, power);
        product
    }

    kernels! {
        fn set_or_add_product(matrix: Matrix, inputs: &[&[u8]], out: Rows, addend: product::Addend) = product::run;

        /// Sets `to` to `factor · from`, which must be as long.
        pub fn scale(factor: u8, from: &[u8], to: &mut [u8]) = planes::scale;

        /// The position of the first byte that is not zero.
        pub fn first_nonzero(row: &[u8]) -> Option<usize> = planes::first_nonzero;

        /// Sets `to` to x^power · `from`, a packet of 51 planes. The power is from −51 to 51.
        pub fn shift_packet(from: &[u8], power: isize, to: &mut [u8]) = planes::shift;

        /// Sets output s to Σ_j z^(sj) · x^j · packets\[j\], and returns whether any output is not zero.
        /// There are at most 51 of each, and all are 51 planes of one width.
        pub fn syndromes(packets: &[&[u8]], out: Rows) -> bool = syndromes::run;

        /// Writes column c of a packet of 51 planes of `w` bytes to `to[c * stride]`, as an element of F.
        /// At least 15 more bytes, of any value, must follow the planes in `packet`.
        pub fn columns(packet: &[u8], w: usize, to: &mut [Block], stride: usize) = planes::columns;

        /// Solves the equations y_i = Σ_c rows\[i\]\[c\] · x_c in place, taking pivots from the earliest rows.
        ///
        /// Afterwards lane c of every row stands for the y of column c's pivot row if it has one, and
        /// otherwise for the free x_c. A pivot row gives its column's x in those terms. Every other row
        /// gives its own y in terms of earlier rows, and is listed in `dependent`.
        pub fn exchange(rows: &mut [Block], dependent: &mut Vec<usize>) -> Pivots = eliminate::exchange;

        /// Adds `row`, of at most 64 bytes, to a reduced basis, unless it lies in its span already.
        /// `leads` holds each basis row's pivot column. Returns whether the basis grew.
        pub fn extend_basis(basis: &mut Vec<Block>, leads: &mut [u8; BLOCK], row: &[u8]) -> bool
            = eliminate::extend_basis;

        /// How many of the first rows it takes to reach a rank, if they do. It leaves the rows changed.
        pub fn rows_for_rank(rows: &mut [Block], rank: usize) -> Option<usize> = eliminate::rows_for_rank;

        /// θ^power(a) in F, where θ(a) = a^256.
        pub fn frobenius(a: &Block, power: isize) -> Block = element::frobenius;

        /// 1 / a in F, and 0 for 0.
        pub fn inverse(a: &Block) -> Block = element::inverse;

        /// Multiplies element j by x^j in F. There are at most 51.
        pub fn shift_each(elements: &mut [Block]) = element::shift_each;

        /// Σ_j x^j · `terms[j * stride]` in F, over at most 51 terms.
        pub fn shifted_sum(terms: &[Block], stride: usize) -> Block = element::shifted_sum;

        /// Adds a · θ^power(b) to `sum`, in F.
        pub fn add_times(sum: &mut Block, a: &Block, b: &Block, power: isize) = element::add_times;
    }
}
