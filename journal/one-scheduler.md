# One scheduler
