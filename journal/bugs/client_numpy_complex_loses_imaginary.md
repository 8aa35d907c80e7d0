# A NumPy complex number lost its imaginary part

- **Found by:** the model tester for the clients.
- **How it showed:** `numpy.complex128(300+400j)` was stored as 300, and `numpy.timedelta64(5, "ns")` as 5.
- **Cause:** Anything with `__float__` was accepted.
- **Fix:** Complex numbers and NumPy's time types raise `TypeError`.
- **Tests:** `interfaces.python_robustness` (`test_numpy_values_without_a_type_are_rejected`); script
  `client_numpy_complex_loses_imaginary`.
- **Cost:** None.
