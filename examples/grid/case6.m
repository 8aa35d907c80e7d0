function mpc = case6
% Two generators supply two load centers, each over a double circuit.
mpc.version = '2';
mpc.baseMVA = 100;

% bus_i type Pd Qd Gs Bs area Vm Va baseKV zone Vmax Vmin
mpc.bus = [
    1 3   0 0 0 0 1 1 0 230 1 1.1 0.9;
    2 2   0 0 0 0 1 1 0 230 1 1.1 0.9;
    3 1 100 0 0 0 2 1 0 230 1 1.1 0.9;
    4 1  50 0 0 0 2 1 0 230 1 1.1 0.9;
    5 1  60 0 0 0 3 1 0 230 1 1.1 0.9;
    6 1  30 0 0 0 3 1 0 230 1 1.1 0.9;
];

% bus Pg Qg Qmax Qmin Vg mBase status Pmax Pmin
mpc.gen = [
    1 160 0 100 -100 1 100 1 300 0;
    2  80 0 100 -100 1 100 1 200 0;
];

% fbus tbus r x b rateA rateB rateC ratio angle status angmin angmax
mpc.branch = [
    1 2 0 0.05 0 200 0 0 0 0 1 -360 360;
    1 3 0 0.10 0 110 0 0 0 0 1 -360 360;
    1 3 0 0.15 0 100 0 0 0 0 1 -360 360;
    3 4 0 0.05 0 100 0 0 0 0 1 -360 360;
    2 5 0 0.10 0  80 0 0 0 0 1 -360 360;
    5 2 0 0.15 0  80 0 0 0 0 1 -360 360;
    5 6 0 0.05 0   0 0 0 0 0 1 -360 360;
];
