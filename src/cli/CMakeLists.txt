# The canopy program.
