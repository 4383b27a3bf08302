//! Single elements of K. Addition is XOR.

use crate::DEGREE;

/// The primitive element g. In F, x^51 = g.
pub const G: u8 = 3;

/// Twice the cycle, so that a sum of two logarithms needs no reduction.
static EXP: [u8; 510] = {
    let mut table = [1; 510];
    let mut i = 1;
    while i < table.len() {
        table[i] = table[i - 1] ^ double(table[i - 1]);
        i += 1;
    }
    table
};

static LOG: [u8; 256] = {
    let mut table = [0; 256];
    let mut i = 0;
    while i < 255 {
        table[EXP[i] as usize] = i as u8;
        i += 1;
    }
    table
};

static INVERSE: [u8; 256] = {
    let mut table = [0; 256];
    let mut a = 1;
    while a < 256 {
        table[a] = EXP[255 - LOG[a] as usize];
        a += 1;
    }
    table
};

#[inline(always)]
pub(crate) const fn double(a: u8) -> u8 {
    (a << 1) ^ (((a as i8) >> 7) as u8 & 0x1B)
}

/// a · b.
#[inline]
pub const fn mul(a: u8, b: u8) -> u8 {
    if a == 0 || b == 0 { 0 } else { EXP[LOG[a as usize] as usize + LOG[b as usize] as usize] }
}

/// 1 / a, and 0 for 0.
#[inline]
pub const fn inverse(a: u8) -> u8 {
    INVERSE[a as usize]
}

/// g^exponent.
pub(crate) const fn power(exponent: usize) -> u8 {
    EXP[exponent % 255]
}

/// z^power, where z = g^5 has order 51. The Frobenius map θ of F sends x to z·x.
#[inline]
pub const fn z(power: usize) -> u8 {
    EXP[5 * (power % DEGREE)]
}
