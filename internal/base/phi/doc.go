// Package phi implements the phi-accrual failure detector (Hayashibara et al., 2004).
//
// Phi is -log10 of the probability that a wait, such as the interval between two heartbeats,
// exceeds the current one, under a normal distribution fitted to recent waits.
package phi
