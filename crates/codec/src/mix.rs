//! What a relay does.

use rankcast_field::{Engine, Matrix, Rows};

/// Writes linear combinations of `inputs`, which are rows of one length, with any alignment.
///
/// `coefficients` holds `inputs.len()` bytes for each output. Output i is written at `outputs[i * stride]`,
/// and the bytes between outputs are left alone. With no inputs nothing is written.
///
/// ```
/// let mut outputs = [9; 5];
/// rankcast_codec::mix(&[1, 1, 0, 2], &[&[1, 2], &[4, 8]], &mut outputs, 3);
/// assert_eq!(outputs, [5, 10, 9, 8, 16]);
/// ```
///
/// # Panics
/// If the inputs differ in length, the coefficients are not a whole number of rows, or the outputs do not fit.
pub fn mix(coefficients: &[u8], inputs: &[&[u8]], outputs: &mut [u8], stride: usize) {
    mix_with(Engine::best(), coefficients, inputs, outputs, stride);
}

/// [`mix`] on a chosen engine.
pub fn mix_with(engine: Engine, coefficients: &[u8], inputs: &[&[u8]], outputs: &mut [u8], stride: usize) {
    let Some(len) = inputs.first().map(|input| input.len()) else { return };
    assert!(inputs.iter().all(|input| input.len() == len), "the inputs differ in length");
    assert!(
        coefficients.len().is_multiple_of(inputs.len()),
        "each output needs one coefficient for each input"
    );
    let outputs = Rows::new(outputs, coefficients.len() / inputs.len(), len, stride);
    engine.product(Matrix::new(coefficients, inputs.len()), inputs, outputs);
}

/// How many coefficients [`stir`] takes.
pub const fn stir_coefficients(inputs: usize, spares: usize) -> usize {
    2 * inputs * spares
}

/// Mixes m `inputs` into m + s outputs with 2ms products, where [`mix`] takes m(m + s).
///
/// The last s outputs are combinations of all the inputs. Each other is one input plus a combination of those s. With
/// random `coefficients`, every output still depends on every input, and any m outputs are about as likely to have
/// rank m as those of [`mix`].
///
/// # Panics
/// As [`mix`], or if there are no inputs, or the coefficients are not [`stir_coefficients`] for one spare or more.
pub fn stir(coefficients: &[u8], inputs: &[&[u8]], outputs: &mut [u8], stride: usize) {
    let (len, count) = (inputs[0].len(), coefficients.len() / stir_coefficients(inputs.len(), 1));
    let (of_inputs, of_spares) = coefficients.split_at(coefficients.len() / 2);
    let (first, spares) = outputs.split_at_mut(inputs.len() * stride);
    mix(of_inputs, inputs, spares, stride);
    let spares = Vec::from_iter(spares.chunks(stride).take(count));
    Engine::best().product_plus(
        Matrix::new(of_spares, count),
        &spares,
        inputs,
        Rows::new(first, inputs.len(), len, stride),
    );
}
