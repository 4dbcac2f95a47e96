- [correctness-cost](correctness-cost.md): What the fixes after 0.3.0 cost at the reference load
